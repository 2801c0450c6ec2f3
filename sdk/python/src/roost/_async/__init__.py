"""The client with asyncio. `scripts/sdk` makes the one without from this."""

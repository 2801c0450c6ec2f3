# W805. What a step writes to a cache mount stays in the image

**State:** open

**Found by:** a separate test of stated limits.

**Reproduction:** wrong/cache-mount-stays-in-the-image

[Its test](../../testing/blackbox/known-bugs/W805-cache-mount-stays-in-the-image.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

What a step writes to a cache mount stays in the image.
`testing/blackbox/known-bugs/run W805` shows it.

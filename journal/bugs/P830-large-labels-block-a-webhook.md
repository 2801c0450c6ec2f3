# P830. Refused events with large labels hold up a webhook's other events

**State:** open

**Found by:** a separate test of leads.

**Reproduction:** promised/large-labels-block-a-webhook

[Its test](../../testing/blackbox/known-bugs/P830-large-labels-block-a-webhook.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

Refused events with large labels hold up a webhook's other events.
`testing/blackbox/known-bugs/run P830` shows it.

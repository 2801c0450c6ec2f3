# P850. A mass rescue slows other machines' wakes

**State:** open

**Found by:** the trial `stampede`.

## Known issue

In a mass rescue other machines' warm wakes were up to fifteen times as slow at p99, where twice is allowed. They wait behind the rescued
machines, which start in bursts. `roost-test trial --scenario stampede` [shows it](../runs/trials.md#the-stampede-on-four-cores).

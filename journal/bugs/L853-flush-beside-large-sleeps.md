# L853. On a narrow link, a periodic flush can lose its memory beside several large sleeps

**State:** open

**Found by:** the work on L624.

## Known issue

On a link of 2 MiB/s beside several large sleeps, a periodic flush can save a root disk without its memory, so that a crash boots the machine. That takes over 8 MiB of
changed memory, or over 1 MiB before the link is seen to be full. Letting larger saves pass the sleeps broke `flush-minute`. No test shows it.

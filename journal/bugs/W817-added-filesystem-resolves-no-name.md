# W817. After `ADD rootfs.tar /`, an image resolves no name

**State:** open

**Found by:** a separate test of the clients.

**Reproduction:** wrong/added-filesystem-resolves-no-name

[Its test](../../testing/blackbox/known-bugs/W817-added-filesystem-resolves-no-name.py) says how it shows, and what causes it. No fix has been tried yet.

## Known issue

After `ADD rootfs.tar /`, an image resolves no name.
`testing/blackbox/known-bugs/run W817` shows it.

# P770. After a reboot, the dashboard's terminal may not connect at the first try

**State:** open

**Found by:** a separate test of the dashboard.

## Known issue

Just after a reboot on a busy host, the dashboard's "Connect again" may fail to open a terminal.

## How it showed

Open a terminal, press Reboot, and press "Connect again" as soon as the reboot is answered.

## What was tried

The page asked for a shell that the reboot had ended. It now finds its shell by a tag, since a pid may be used again, and starts a new
one if that is gone. Those steps then passed in a browser on a quiet computer, but failed three times on a busy one. The cause of that is
not known. The likeliest is that the call's deadline passes during the boot, and the page does not try again.

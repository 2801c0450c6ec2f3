#!/usr/bin/env python3
"""docs/reference/images.md: `ADD` of a tar file in zstd fails, and says so. One that `pzstd` made is copied packed.

`pzstd` puts a skippable frame first. The file is made by hand, so that the test needs no such program.
With CONTROL=1 it lacks that frame.
"""

import os
import struct
import tarfile

from rig import Fleet, given, verdict

TAR = tarfile.TarInfo("file").tobuf() + bytes(1024)
# RFC 8878: the magic number, a header for a window of 2 MiB, and one last block that is not compressed.
FRAME = bytes.fromhex("28b52ffd 0058") + (len(TAR) << 3 | 1).to_bytes(3, "little") + TAR
SKIPPABLE = b"" if os.environ.get("CONTROL") else struct.pack("<III", 0x184D2A50, 4, len(FRAME))

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    (context / "a.tar.zst").write_bytes(SKIPPABLE + FRAME)
    # The last step fails either way, which spares the wait for the image.
    dockerfile = 'FROM base\nADD a.tar.zst /a/\nRUN echo "found:$(ls /a)"; false\n'
    built = fleet.cli("image", "build", "app", "-f", "-", context, input=dockerfile, timeout=400)
    said = built.stdout + built.stderr
    is_packed = "found:a.tar.zst" in said
    given(is_packed or "found:file" in said or "zstd" in said, f"another failure: {said[-200:]!r}")
    verdict(not is_packed, "ADD succeeded, and left a.tar.zst packed" if is_packed else f"it says {said[-200:]!r}")

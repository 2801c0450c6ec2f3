"""Machines, commands, files, checkpoints and forks on a fleet of Roost.

`Roost` blocks, and may be shared by threads. `AsyncRoost` has the same methods for asyncio. `roost.types` has the
API's own objects, as dictionaries.
"""

from ._async.client import AsyncRoost
from ._async.machine import AsyncMachine
from ._async.process import AsyncProcess
from ._shared import NotFound, Output, Result, RoostError, Suspended, WentBack
from ._sync.client import Roost
from ._sync.machine import Machine
from ._sync.process import Process

__all__ = [
    "AsyncMachine",
    "AsyncProcess",
    "AsyncRoost",
    "Machine",
    "NotFound",
    "Output",
    "Process",
    "Result",
    "Roost",
    "RoostError",
    "Suspended",
    "WentBack",
]

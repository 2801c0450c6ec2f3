#!/usr/bin/env python3
"""`converge`: once the network heals, all replicas agree.

In this seed, a host still lists a deleted volume two minutes after the last fault.
"""

from seeds import replay

replay(234824156539845, "converge")

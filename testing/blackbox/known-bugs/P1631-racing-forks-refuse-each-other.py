#!/usr/bin/env python3
"""`all-answer`: with no fault, a call gets no retryable error.

In this seed, several forks race for one name while hosts are drained, and one gets 503 after 9 s.
"""

from seeds import replay

replay(208800518790233, "all-answer")

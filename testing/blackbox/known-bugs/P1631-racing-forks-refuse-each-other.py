#!/usr/bin/env python3
"""`all-answer`, under which the oracle allows a retryable error only after a failure.

In this seed, several forks race for one name while hosts are drained, and one gets 503 after 9 s.
"""

from seeds import replay

replay(208800518790233, "all-answer")

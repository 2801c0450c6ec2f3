# A traffic token reaches the interpreter's contexts

A separate test noted that a sandbox's traffic token can list, restart and remove the code interpreter's contexts, and that only `/execute` is closed to it.

Closing `/contexts` too was built, and undone. E2B's own SDKs send the access token with `run_code` alone, and only the traffic token with their four calls on contexts (`code_interpreter_sync.py`).
So `create_code_context` got 401, which the stage `frameworks` showed. Nothing tells those calls from another holder's of that token.

"""The parts of scripts/scale. They need only Python's own library.

A run is a directory of JSON lines, all in Unix time:

    load-*.jsonl   from `roost-test bench --timeline`, one for each generator
    watch.jsonl    from `watch`: the hosts and the bucket, seen from outside
    events.jsonl   {"at", "event", "hosts"}: what was done to the fleet. Each begins a phase
"""

"""The parts of scripts/scale. They need only Python's own library, and `ip`.

    fleet, schedule            who is where, and what happens when: the same on every computer
    bucket, hosts, load        the three roles, each a `role.Role` that does its part by the clock
    processes, network         how a role starts, stops and cuts off its programs
    computer                   what a computer's time goes on
    results, targets, report   the roles' files joined, judged and printed
    breakdown                  the part of the report that says where the time went
    job, notices, roll         a whole run unattended, and what the computers wait for of each other
    box                        all the roles on one computer
    watch                      how fast news spreads, and what an idle host costs
"""

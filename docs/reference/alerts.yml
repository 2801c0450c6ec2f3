# Example alerts for Prometheus. They expect every host to be scraped at /metrics, by a job named
# `roost`. docs/guide/runbook.md says what to do when things fail. The thresholds suit an
# object store like S3.
groups:
  - name: roost-fleet
    rules:
      - alert: RoostFleetPaused
        expr: max by (job) (roost_ready) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No host is ready, so no machine answers.
          description: The bucket is away, or denies the hosts. Do not restart them. They cannot save.

      - alert: RoostOrphansHaveNoHost
        expr: sum by (job) (roost_orphans_waiting) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} machines are safe, but no host has a slot for them."
          description: Add a host, undo a drain, or delete machines.

      - alert: RoostRequestsFail
        expr: |
          sum by (job) (rate(roost_errors_total{code=~"unavailable|overloaded|interrupted"}[5m]))
            > 1 + 0.01 * sum by (job) (rate(roost_request_wait_seconds_count[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: More than 1% of requests get 502 or 503 from Roost itself.
          description: Hosts log such requests, each with its reason.

      - alert: RoostWakesAreSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(roost_request_wait_seconds_bucket{wake=~"warm|cold"}[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One waking request in a hundred waits more than a second.
          description: If most wakes are cold, the caches are too small. If not, look at the CPU.

      - alert: RoostCannotLoseAHost
        expr: sum by (job) (roost_slots) - max by (job) (roost_slots) < sum by (job) (roost_machines)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: If the largest host died, some of its machines would find no slot.
          description: Add a host.

      - alert: RoostCannotLoseAZone
        expr: quantile by (job) (0.5, roost_zone_spare_slots) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: If a zone were lost, some of its machines would find no slot.
          description: "`roost doctor` says which. Add hosts in the other zones."

      - alert: RoostBucketIsFailing
        expr: |
          sum by (job) (rate(roost_bucket_calls_total{outcome=~"busy|unreachable|unknown"}[5m]))
            > 0.05 * sum by (job) (rate(roost_bucket_calls_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: More than 5% of calls on the bucket fail, or are told to slow down.
          description: If it is the rate, longer idle timeouts mean fewer writes.

      - alert: RoostHostsDisagree
        expr: min by (job) (roost_gossip_live_members) < sum by (job) (roost_ready)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Some hosts are ready, but cannot see each other.
          description: Check the peer port, on TCP and UDP, and that the cluster keys fit.

  - name: roost-host
    rules:
      - alert: RoostHostIsDown
        expr: up{job="roost"} == 0 or roost_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, or not ready."
          description: The others take its machines, if they have slots.

      - alert: RoostHostLostItsLease
        expr: increase(roost_leases_lost_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} was taken for dead, and some guests may have lost unsaved state."
          description: Look for swapping, a starved CPU or a network fault. It rejoins by itself.

      - alert: RoostHostResigned
        expr: increase(roost_resignations_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} gave its machines away, because it is {{ $labels.reason }}."
          description: No state was lost. Look for a network fault or a starved CPU.

      - alert: RoostHostReachesTheBucketOnlyThroughAPeer
        expr: rate(roost_bucket_relayed_total{kind="lease"}[2m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is making another host's calls to the bucket."
          description: No state was lost. Look at that host's network and credentials. Its log says so, and it is usually listed as draining.

      - alert: RoostHostNearlyLostItsLease
        expr: increase(roost_lease_lapses_total[1h]) > 2 or increase(roost_host_stalls_total[1h]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps stalling, or renewing its lease late."
          description: Its requests are held each time. A longer pause would cost it its lease.

      - alert: RoostHostIsOverloaded
        expr: rate(roost_wakes_refused_total[5m]) > 0 or rate(roost_connections_evicted_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is refusing wakes or evicting connections."
          description: Add hosts, or raise idle timeouts.

      - alert: RoostGuestsAreBeingLost
        expr: sum without (why) (increase(roost_guests_lost_total[15m])) > 10
        labels: { severity: ticket }
        annotations:
          summary: "Guests on {{ $labels.instance }} keep crashing, or being taken by other hosts."
          description: The host's log names them, and `roost logs` shows their consoles. Is it out of memory?

      - alert: RoostGuestsAreEmulated
        expr: increase(roost_linux_starts_total{accel="tcg"}[1h]) > 0 and on () sum(roost_linux_starts_total{accel="kvm"}) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has started guests under emulation, in a fleet that has KVM."
          description: Emulation does not isolate them. Reboot the machines whose status has `emulated`, and then give the host --accel kvm.

      - alert: RoostCacheIsDamaged
        expr: increase(roost_cache_damaged_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has read wrong bytes from its cache."
          description: No guest saw them. Check the disk.

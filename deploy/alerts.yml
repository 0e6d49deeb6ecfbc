# Example Prometheus alert rules. docs/runbook.md has the scrape job, and what to do about each.
# Only the leading replica reports jobs and links, so `max by` carries an alert through a failover.
groups:
  - name: cotune
    rules:
      - alert: CotuneNoLeader
        expr: absent(cotune_leading == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No controller leads, so no job can start, restart or save a checkpoint.

      - alert: CotuneLedgerBehind
        expr: max by (name) (cotune_job_state{state="ledger-behind"}) == 1
        labels: { severity: page }
        annotations:
          summary: The lead of {{ $labels.name }} has seen entries that the ledger has lost.

      - alert: CotuneJobOutOfReach
        expr: max by (name) (cotune_job_state{state=~"out-of-reach|failed"}) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: The job {{ $labels.name }} has failed, or been out of reach, for five minutes.

      - alert: CotuneJobNotStarting
        expr: max by (name) (cotune_job_state{state=~"starting|restarting|waiting-for-.*"}) == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} has been waiting to start for ten minutes."

      - alert: CotuneJobStalled
        expr: max by (name, cause) (cotune_job_standstill_seconds{cause=~"absent|cut|hung"}) > 120
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.name }} has stood still for two minutes: {{ $labels.cause }}."

      - alert: CotuneJobWaiting
        expr: max by (name, cause) (cotune_job_standstill_seconds{cause!~"absent|cut|hung|script"}) > 600
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} has stood still for ten minutes: {{ $labels.cause }}."

      - alert: CotuneJobStuck
        expr: >
          max by (name) (changes(cotune_job_step[15m])) == 0
          and on (name) cotune_job_state{state="running"}
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} is connected, but commits no steps."

      - alert: CotuneJobRestarting
        expr: max by (name) (changes(cotune_job_generation[30m])) >= 3
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} has restarted {{ $value }} times in half an hour."

      - alert: CotuneSavesRefused
        expr: max by (name) (cotune_job_saves_refused) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The store refuses the checkpoints of {{ $labels.name }}, which stops after three intervals of that.

      - alert: CotuneCheckpointsLate
        expr: >
          max by (name) (changes(cotune_job_checkpoint_step[1h])) == 0
          and on (name) cotune_job_state{state="running"}
        for: 30m
        labels: { severity: page }
        annotations:
          summary: No checkpoint of {{ $labels.name }} has been acknowledged for half an hour or more.

      - alert: CotuneNodeDown
        expr: max by (node) (cotune_node_serving) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} does not serve."

      - alert: CotuneStoreDown
        expr: sum(max by (node) (cotune_node_serving{node=~"store:.*"})) < 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Fewer than two store nodes serve, so no checkpoint can be saved.

      - alert: CotuneStoreNotHealed
        expr: max by (node) (cotune_store_missing_blocks) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} cannot finish healing, and lacks {{ $value }} blocks."

      - alert: CotuneStoreHealingSlow
        expr: max by (node) (cotune_store_healed) == 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has not been level with the other store nodes for an hour."

      - alert: CotuneStoreFilling
        expr: min by (node) (predict_linear(cotune_store_free_bytes[2h], 2 * 3600)) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: At this rate, the disk of {{ $labels.node }} is full within two hours.

      - alert: CotuneMonitorStale
        expr: max by (pod) (cotune_link_monitor_stale) == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: The monitor of pod {{ $labels.pod }} is silent, so no grant there can rise.

      - alert: CotuneReplicaDown
        expr: up{job="cotune"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Replica {{ $labels.instance }} does not answer.

      - alert: CotuneLeaderFlapping
        expr: sum(increase(cotune_terms_total[10m])) > 3
        labels: { severity: ticket }
        annotations:
          summary: The leader keeps changing.

      - alert: CotuneSlowLedger
        expr: histogram_quantile(0.99, sum by (le) (rate(cotune_write_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Ledger writes are slow, so changes land late.

      - alert: CotuneErrors
        expr: sum by (where) (increase(cotune_errors_total[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: The controller survived a fault ({{ $labels.where }}); its log has the cause.

      - alert: CotuneFrozen
        expr: max(cotune_frozen) == 1
        for: 12h
        labels: { severity: ticket }
        annotations:
          summary: Tuning has been frozen for twelve hours.

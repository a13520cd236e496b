# Prometheus alert rules. docs/runbook.md has an entry for each alert, and for each value of "alarm".
# A rate needs two samples, and Prometheus takes one a minute by default.
groups:
  - name: kestrel-hss
    rules:
      - alert: HssAlarm
        expr: max by (alarm) (hss_alarms{alarm=~"SITE_UNREACHABLE|NO_OWNER|RECOVERY_BLOCKED|CHANGES_LOST|REPLICA_HALTED|SET_ASIDE|REPLICA_ODD|REPLICAS_DIFFER|EPOCHS_LOW|DISK_STALLED|DISK_FULL"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.alarm }}: run 'hss status'"}
      - alert: HssAlarm
        expr: max by (alarm) (hss_alarms{alarm!~"SITE_UNREACHABLE|NO_OWNER|RECOVERY_BLOCKED|CHANGES_LOST|REPLICA_HALTED|SET_ASIDE|REPLICA_ODD|REPLICAS_DIFFER|EPOCHS_LOW|DISK_STALLED|DISK_FULL|NOT_FINALIZED"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.alarm }}: run 'hss status'"}
      - alert: HssAlarm
        expr: max by (alarm) (hss_alarms{alarm="NOT_FINALIZED"}) > 0
        for: 24h
        labels: {severity: warning, alarm: NOT_FINALIZED}
        annotations: {summary: "{{ $labels.alarm }}: run 'hss status'"}
      - alert: HssBackupOld
        # A node that restarts has no age until it hears the follower.
        expr: min(hss_shard_backup_age_seconds) > 30 or (min(last_over_time(hss_shard_backup_age_seconds[1d])) unless min(hss_shard_backup_age_seconds))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The continuous backup does not keep up"}
      - alert: HssAgentDown
        # The agents of a site that was drained and then stopped are meant to be down.
        expr: >
          up{job="hss"} == 0 unless on (instance)
          (last_over_time(hss_agent_site[7d]) and on (site_name) hss_site_taken_out == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: HssOverloaded
        # A longer window would take one burst for lasting overload.
        expr: (rate(hss_agent_events_total{event="shed"}[1m]) or irate(hss_agent_events_total{event="shed"}[5m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses requests that it has no room for"}
      - alert: HssRequestsFailing
        expr: sum(rate(hss_requests_total{result=~"3...|4181|5012"}[3m])) / sum(rate(hss_requests_total[3m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of requests get a transient error"}
      - alert: HssUdmFailing
        expr: sum(rate(hss_udm_requests_total{status=~"503|none"}[3m])) / sum(rate(hss_udm_requests_total[3m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of 5G requests are refused as busy, or get no answer"}
      - alert: HssNrfFailing
        expr: sum by (instance) (rate(hss_udm_sent_total{operation="nrf", status!~"2.."}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot stay registered with an NRF"}
      - alert: HssSlowAuthentication
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(hss_wait_seconds_bucket{command="authentication_information"}[5m]))) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of AIR at {{ $labels.instance }} is over 20 ms"}
      - alert: HssNodeSlow
        # Short probations that keep coming back count too.
        expr: max by (site, node) (max_over_time(hss_shard_probation_step[5m])) > 0
        for: 6m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }}-node{{ $labels.node }} is slow, and gives up its work"}
      - alert: HssResynchronisations
        expr: sum(rate(hss_agent_events_total{event="resynchronisation"}[10m])) / sum(rate(hss_requests_total{command="authentication_information"}[10m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of AIRs resynchronise"}
      - alert: HssCardsWalkedUp
        expr: sum(increase(hss_shard_cards_walked_up_total[15m])) > 0
        for: 0s
        labels: {severity: warning}
        annotations: {summary: "Cards are too far behind their SQN to accept it at once"}
      - alert: HssVectorsUnavailable
        expr: sum by (site) (increase(hss_shard_vectors_unavailable_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} has no safe SQN for some subscribers"}
      - alert: HssOwnershipFlapping
        expr: max(changes(hss_partitions_owned[30m])) > 20
        for: 0s
        labels: {severity: warning}
        annotations: {summary: "Ownership keeps moving"}
      - alert: HssAuditLogLost
        expr: increase(hss_audit_entries_lost_total[10m]) > 0
        for: 0s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has lost lines of its audit log"}
      - alert: HssTokenExpiring
        # The wait passes over a token that was made for a few hours' work.
        expr: max(max_over_time(hss_tokens_expiring[10m])) > 0
        for: 24h
        labels: {severity: warning}
        annotations: {summary: "A token expires within 14 days: run 'hss token list'"}
      - alert: HssCertificateExpiring
        expr: >
          min by (site, node) (hss_shard_certificate_expiry_seconds) - time() < 30 * 86400
          or hss_agent_certificate_expiry_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A process's certificate expires within 30 days"}

# Alert rules for Prometheus. List this file under `rule_files`; the scrape job is named `tidewater`.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0 or tidewater_active == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The bank cannot file. Run tidewater doctor."}
      - alert: TidewaterBookMissing
        expr: tidewater_session_own_filed == 0 and tidewater_session_cutoff_timestamp_seconds - time() < 1800
        labels: {severity: critical}
        annotations: {summary: "This bank has no accepted book for {{ $labels.session }}, and the cut-off is near."}
      - alert: TidewaterNotCounted
        expr: tidewater_last_result_counted == 0
        labels: {severity: critical}
        annotations: {summary: "The last result does not count this bank. Run tidewater report."}
      - alert: TidewaterScheduleRefused
        expr: tidewater_schedule_refused == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Tonight's session lacks this bank's approval. Run tidewater status."}
      - alert: TidewaterNightMissing
        expr: tidewater_order_overdue_seconds > 1800
        labels: {severity: critical}
        annotations: {summary: "A cut-off of {{ $labels.prefix }} has had no result for half an hour. Run tidewater status."}
      - alert: TidewaterOrderGone
        expr: (max_over_time(tidewater_order_overdue_seconds[1d]) unless tidewater_order_overdue_seconds) and on (job, instance) tidewater_caught_up == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The standing order for {{ $labels.prefix }} has gone. If it was not cleared on purpose, run tidewater status."}
      - alert: TidewaterStalled
        expr: tidewater_log_stall_seconds > 120 or tidewater_session_stall_seconds > 120
        labels: {severity: critical}
        annotations: {summary: "Nothing moves. The status names whom to call."}
      - alert: TidewaterNoMargin
        expr: tidewater_quorum_margin <= 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The consortium has no fault left to spare."}
      - alert: TidewaterLiar
        expr: tidewater_peer_proven_lies > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.peer }} is broken or cheating. The result is still right."}
      - alert: TidewaterKeyInUseTwice
        expr: tidewater_twin_witnesses > 0
        labels: {severity: critical}
        annotations: {summary: "Peers say that another node is using this bank's key. Run tidewater doctor."}
      - alert: TidewaterCertificate
        expr: tidewater_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400 or tidewater_api_certificate_refused == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The API's certificate is about to expire, or its renewal is refused. Run tidewater doctor."}
      - alert: TidewaterFilersCertificate
        expr: tidewater_filers_certificate_expiry_timestamp_seconds - time() < 14 * 86400 or tidewater_filers_certificate_refused == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The certificate of the filers' listener is about to expire, or its renewal is refused. Run tidewater doctor."}
      - alert: TidewaterDamagedDisk
        expr: tidewater_damage_met_total > 0
        labels: {severity: warning}
        annotations: {summary: "The node has met damage on its disk since it started. Read its log, and check the disk."}
      - alert: TidewaterDamagedResults
        expr: tidewater_damaged_results > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Results on this disk are damaged, and no peer has served them yet."}
      - alert: TidewaterLedgerFaulty
        expr: tidewater_ledger_faulty > 0
        labels: {severity: critical}
        annotations: {summary: "The ledger has broken one of its own rules, which is a bug. Keep the node's log and data, and report it."}
      - alert: TidewaterRecordsNearlyFull
        expr: tidewater_records_used_ratio > 0.75
        labels: {severity: warning}
        annotations: {summary: "The bank's records near their cap, where the node refuses books. Shorten keep_results."}
      - alert: TidewaterOwnKeyWouldGo
        expr: tidewater_own_key_would_go == 1
        labels: {severity: critical}
        annotations: {summary: "Other members approve a roster without this bank's key. Run tidewater proposals."}
      - alert: TidewaterTimetableDiffers
        expr: tidewater_timetables_differing > 0
        labels: {severity: warning}
        annotations: {summary: "An order's timetable differs from the other members', so this bank would miss a night. Run tidewater status."}
      - alert: TidewaterVoteAwaited
        expr: tidewater_awaiting_changes > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A roster or an upgrade awaits this bank's vote. Run tidewater proposals."}
      - alert: TidewaterRefusedTokens
        expr: increase(tidewater_refused_tokens_total[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: "Something calls the API without the right token. Run tidewater audit."}
      - alert: TidewaterLinesLost
        expr: increase(tidewater_audit_lines_lost_total[1h]) > 0 or increase(tidewater_log_lines_dropped_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A log cannot be written. Check its disk or its reader."}

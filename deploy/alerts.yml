# Prometheus rules for one network, scraped as the job `fedeffect`. The times are judgements.
# To test a change: promtool test rules deploy/alerts.test.yml
groups:
  - name: fedeffect
    rules:
      - alert: FedeffectNoMajority
        expr: absent(fedeffect_ready{job="fedeffect"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator is serving, so nothing can be submitted, published or read.

      - alert: FedeffectCoordinatorLost
        expr: up{job="fedeffect"} == 0 or fedeffect_ready{job="fedeffect"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not serving. Restart no other coordinator meanwhile."

      - alert: FedeffectCoordinatorSick
        expr: max(fedeffect_coordinators_sick{job="fedeffect"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The network cannot count on every coordinator. `fedeffect status` says which, and why.

      - alert: FedeffectStudyStalled
        expr: >-
          max by (study, site, why)
          (fedeffect_study_waiting_seconds{job="fedeffect", why=~"stuck|offline|held|outdated"}) > 900
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Study {{ $labels.study }} has waited over 15 minutes for {{ $labels.site }}, which is {{ $labels.why }}."

      - alert: FedeffectStudyOverdue
        expr: max(fedeffect_oldest_pending_seconds{job="fedeffect"}) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: A study has been pending for over six hours. `fedeffect list` and `fedeffect show` say why.

      - alert: FedeffectSiteSlow
        expr: >-
          max by (site) (fedeffect_site_pace{job="fedeffect"}) > 3
          and max by (site) (max_over_time(fedeffect_site_delaying{job="fedeffect"}[15m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} takes over three times as long as others of its size, and delays studies."

      - alert: FedeffectCertificateNotRenewed
        expr: fedeffect_certificate_expiry_seconds{job="fedeffect"} - time() < 130 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its certificate. Its log says why."

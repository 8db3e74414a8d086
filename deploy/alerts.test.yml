rule_files: [alerts.yml]
tests:
  - name: a sound network with a queue raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="fedeffect", instance="c1"}', values: 1x90}
      - {series: 'fedeffect_ready{job="fedeffect", instance="c1"}', values: 1x90}
      - {series: 'fedeffect_coordinators_sick{job="fedeffect", instance="c1"}', values: 0x90}
      - {series: 'fedeffect_oldest_pending_seconds{job="fedeffect", instance="c1"}', values: 0+60x90}
      - {series: 'fedeffect_study_waiting_seconds{job="fedeffect", study="s", site="a", why="computing"}', values: 0+60x90}
      - {series: 'fedeffect_site_pace{job="fedeffect", site="a"}', values: 5x90}
      - {series: 'fedeffect_site_delaying{job="fedeffect", site="a"}', values: 0x90}
      - {series: 'fedeffect_certificate_expiry_seconds{job="fedeffect", instance="c1"}', values: 30000000x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="fedeffect", instance="c1"}', values: 0x90}
      - {series: 'up{job="fedeffect", instance="c2"}', values: 1x90}
      - {series: 'fedeffect_ready{job="fedeffect", instance="c2"}', values: 0x90}
      - {series: 'fedeffect_coordinators_sick{job="fedeffect", instance="c2"}', values: 1x90}
      - {series: 'fedeffect_oldest_pending_seconds{job="fedeffect", instance="c2"}', values: 20000+60x90}
      - {series: 'fedeffect_study_waiting_seconds{job="fedeffect", study="s", site="a", why="held"}', values: 0+60x90}
      - {series: 'fedeffect_site_pace{job="fedeffect", site="b"}', values: 5x90}
      - {series: 'fedeffect_site_delaying{job="fedeffect", site="b"}', values: 1x90}
      - {series: 'fedeffect_certificate_expiry_seconds{job="fedeffect", instance="c2"}', values: 1000000x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="FedeffectNoMajority"}', value: 1}
          - {labels: '{alertname="FedeffectCoordinatorLost"}', value: 2}
          - {labels: '{alertname="FedeffectCoordinatorSick"}', value: 1}
          - {labels: '{alertname="FedeffectStudyStalled"}', value: 1}
          - {labels: '{alertname="FedeffectStudyOverdue"}', value: 1}
          - {labels: '{alertname="FedeffectSiteSlow"}', value: 1}
          - {labels: '{alertname="FedeffectCertificateNotRenewed"}', value: 1}

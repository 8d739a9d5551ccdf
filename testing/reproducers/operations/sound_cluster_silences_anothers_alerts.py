#!/usr/bin/env python3
"""If one Prometheus scrapes two clusters, such as staging and production, the sound one silences three of the four paging alerts
of the other: EpochalUnavailable, EpochalWatermarkStalled and EpochalContinuousBackupLags.

Cause: deploy/alerts.yml takes `min` and `max` over all series. The dashboard does expect several clusters, and chooses by `job`.
Control: the broken cluster alone. The program is not used: this needs `promtool` (on PATH, or $PROMTOOL) and the rules
($ALERTS, or deploy/alerts.yml two folders above this script or in the present folder).
"""
from rig import *

# An alert, its metric, and that metric's value in a broken cluster and in a sound one.
CASES = [("EpochalUnavailable", "epochal_available", 0, 1), ("EpochalWatermarkStalled", "epochal_watermark_age_seconds", 300, 0.5),
         ("EpochalContinuousBackupLags", "epochal_continuous_backup_lag_seconds", 900, 0)]


def fires(alert, metric, values):
    places = [os.environ.get("ALERTS", ""), os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../deploy/alerts.yml"), "deploy/alerts.yml"]
    rules = os.path.abspath(next(filter(os.path.isfile, places)))
    series = [{"series": f'{metric}{{job="{job}",instance="{job}:9200"}}', "values": f"{value}+0x40"} for job, value in values.items()]
    test = {"interval": "15s", "input_series": series, "alert_rule_test": [{"eval_time": "8m", "alertname": alert, "exp_alerts": []}]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [rules], "evaluation_interval": "15s", "tests": [test]}, file)
        file.flush()
        done = subprocess.run([os.environ.get("PROMTOOL", "promtool"), "test", "rules", file.name], capture_output=True, text=True)
    return f'alertname="{alert}"' in done.stdout + done.stderr


def body():
    assert all(fires(alert, metric, {"live": broken}) for alert, metric, broken, _ in CASES)
    silent = [alert for alert, metric, broken, sound in CASES if not fires(alert, metric, {"live": broken, "staging": sound})]
    return silent and f"beside a sound cluster, these do not fire: {silent}"


judge(body)

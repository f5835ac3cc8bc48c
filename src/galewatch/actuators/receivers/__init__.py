"""Telling people: pages and notices, through Alertmanager, PagerDuty, Slack or a webhook.

Unlike an action, a message is better sent twice than never.
"""

# O12: a continuous backup that an old gateway had cancelled was not started anew

An independent test of upgrades defined a continuous backup through a new gateway, and had one of `bb576157` cancel its task. The gateways logged "is started anew" every 3 s and saved nothing, also after the upgrade was finished.
`backup_that_an_old_gateway_cancels_never_starts_again.py` shows it.

## The cause

All gateways start the task under one idempotency key, so that there is only one. While the cluster remembered that key, each start was answered with the task that had ended.

## The fix

If there is still no task at its next look, a gateway adds the name of the task that it was answered with to the key. All get the same answers, so they still agree on the key.
Writing a new run into the repository's definition would have been simpler, but could overwrite an operator's change.

The test is `a_continuous_backup_that_the_release_has_cancelled_is_started_anew`. The start takes 3 s more for each cancelled task whose key is remembered.

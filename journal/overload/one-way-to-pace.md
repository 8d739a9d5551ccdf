# One way to pace

> **In short.** Mechanisms that had several copies now have one, and no guard's assertion has changed. **Pacing still has more lines than in `b2e1ba4`,** and this saved none.

| Job | Before | Now |
| --- | --- | --- |
| A share for each API key | Four copies of the rule | `platform::Shares`, for connections, bodies, threads and lines. Accounts keep their own, which takes no lock. |
| A gateway's queues of writes | Four semaphores, and the lines of costly writes | `Lines` |
| Work and then rest | One token bucket, and three deadlines kept by hand | `TokenBucket`, also for catching up, heavy mappings and second tries. Flushes, sweeps, copies and the credits for hedges still have their own. |
| Growing pauses between retries | Five | `Backoff`. Retries at a fixed interval are as they were. |
| Dry runs | One at the gateway, and two at a partition | One at each. The gateway has no old versions, and a partition comes too late to set a grant. |

By the command below, `b2e1ba4` has 4,712 lines in 38 files, `561f1393` has 5,364, and with these changes and those made beside them there were 5,468. The review that counted 4,300 in 34 files did not list them.
The command leaves out tests, and counts a file under each name that it has had.

```sh
for file in coordinator/src/server/{backlog,burden,pace,precedence,regulars,headroom,haste,sealer} \
    gateway/src/{write/{mod,rehearsal,dry_run,line,claim,timing,space,staging},admission/{mod,backlog,refusals,turns,starts},punctual,regroup/duty_cycle} \
    replica/src/{partition/{throttle,costly,footprint,dry_run,budget,prices,transfer_pace},keeper/{large,lagging},group/scheduler{,/shares}} \
    platform/src/{long_work,shares,backoff,token_bucket,real/congestion,tls/lobby,disk_claims} \
    model/src/{cost,account} http/src/{aside,shares,connections} {segment/src,store/src/maintain}/breaks; do
  git show "$COMMIT:crates/$file.rs" 2>/dev/null | sed '/^#\[\(cfg(\)\?test/,$d'
done | wc -l
```

**A wrong guess:** that the copies were some 900 lines. Each was five to thirty. The lines are in the policies, such as who waits for whom and for how long, and nearly each has a guard that was written for a real attack.
What has been added since `b2e1ba4` is mostly features: haste, regulars, congestion, the budgets of chunks and grants by a dry run. To have fewer lines, some of those or some guard would have to go.

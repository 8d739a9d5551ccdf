# `--without-seed` left a false vacancy behind

**How it showed.** It was found by reading, before any release had it, and then shown on three processes. The seat of c was vacant when b went down. The operator started c with `--without-seed` naming b, which was true to what the
manual asked, and a and c acknowledged a write. Then both lost their power, and a its disk. When a and b were started before c, they served at once. The document was missing, and its epoch was sealed a second time.
Without the vacancy, the same steps lost nothing: a and b waited for c.

**The cause.** A vacancy is believed because a seat is given back only once both survivors' logs say "suspended". The flag also gave the seat back without b, whose log went on saying "vacant".
To b and an empty a, that is just like a true vacancy, so no rule of recovery can tell them apart.

| Option | Why or why not |
| --- | --- |
| Say in the manual that the named member must never return | It changes what a released flag means, and the logs recommend that flag for a member that is merely down. |
| Never give a vote back without both survivors | A survivor that is lost together with its address would stop the cluster for good. |
| **A second flag, `--lost-for-good`** | The stronger word is asked for only where it is needed. |

**The fix.** `--without-seed` alone changes no seating. The two members that run then wait for b, or for an empty disk at its address.

**The test.** `a_survivor_that_was_only_down_misses_nothing_that_was_committed`, in `crates/consensus/tests/sim/seats.rs`.

**What it cost.** One more flag. The Helm chart needs none, since a pod keeps its name and so can always be started with an empty volume.

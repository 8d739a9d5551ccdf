# `amplify` learns the requests of cluster version 8

X4 to X10 were work or memory that nobody paid for. `amplify` had scripts, and found none of them. It drew a script's iterations at random, so nearly every one was either trifling or refused at once.

## What it took

Each row ran on `bb576157`, with only scripted searches, for four to six minutes.

| Attempt | Found |
| --- | --- |
| Let a script's rounds grow until it is refused | Nothing in 42 cases |
| Send few scripts from many clients, or many scripts to one document | Nothing in 28 |
| Give every shop 30,000 documents | Nothing in 23 |
| Race the operations, and take the slowest | Nothing in 20 |
| **Send the costliest script that is taken in all eleven places** | X4 in case 3. With eight clients in place of two, X5 in case 2 |

So `amplify --seed 1 --first 2 --cases 2`, with no kind left out, finds both. Its list of operations does have X9's number that is slow to parse, which it could not have guessed.

## On the new build

Seed 52091 ran on a release build of `3cedff68` and six cores, beside a machine that was otherwise fully loaded. It was stopped after 11 minutes, and went on for 14 more, to case 33. **It was not free of findings.**

| Case | Finding | What became of it |
| --- | --- | --- |
| 1 | Searches were answered late | [Fixed](../bugs/v8-exists-took-quadratic-time.md) |
| 3 | The nodes stayed busy for 10 s after a timeout | It did not come back in two replays. One of those had split a hot term of all 30,000 documents, so reissues are the likely cause. |
| 25 | A bulk of 15 MB, into 165 multi-fields, held the watermark for 2 s | [Fixed](../bugs/v8-a-multiplied-bulk-earned-by-its-bytes.md) |
| 27 | The nodes stayed busy for 10 s after a timeout | [Reissues](#reissues-passed-for-work-after-a-timeout) |
| 28 | A bulk of 13 KB to 256 new indexes of 500 fields took a node past its `--memory` | [Fixed](../bugs/v8-a-small-bulk-to-many-wide-indexes-passed-memory.md) |

The 266 inputs that are written by hand ran once, before the fix of K40. None held the watermark for over 1 s or failed the bystander, so the two of K81 did not come back.
After six the nodes were still busy 10 s later, though each had been answered at once, and that was not traced. One more, half a surrogate, got a 200 where the list expects a 400.

They ran again on `dd2593c4` and six quiet cores. No node stayed busy for over 7.3 s, and the watermark stood for 1.0 s at most. Only the surrogate was found, and there the list was wrong: the manual takes one in a value.
The list now expects a 400 for one in a field's name, and sends the old input as a valid one.

## Reissues passed for work after a timeout

Case 27 came back in one of four replays. Its shop's five common terms were being reissued from before the search. In a replay that stayed busy for 7 s, the workers fell from four cores to under one
at the timeout, and the threads that flush and apply kept nearly two. So the check blamed a read for what earlier writes had caused.

To leave those threads out would have missed exports and feeds, which use them. So if reissues were under way, or the workers are at rest, `amplify` waits until all is quiet, sends the read again, and judges that by the same limit.
Work that does not end is a finding too. The second condition came from case 28, where a timeout followed the bulk to 256 wide indexes, which were then being flushed.

## A second reading of the generator

Nothing that `bb576157` sent or judged has gone. Two things were lost within the changes, and are back: a script was no longer sent with over 524,288 rounds, and one that is refused no longer came from many clients at once.

## Tasks passed for it too

Seed 52201 had such a finding in its first case, although the read had been sent again. In a replay, five writes by a query that had outlasted their `timeout` were running all the while, at half a core of each node.
A running task now counts as reissues do, and is cancelled before the read is sent again.

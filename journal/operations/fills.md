# A restore is a fill in the catalog

This replaces [the alias by which a restore knew its index](../bugs/e24-a-restore-acted-by-name.md).

**The problem.** Version 7 could not add a field while it served beside version 6. So a restore was an alias whose name spelled 80 bits, and one of those bits and `is_write_index` gave its mode. Three bugs had no cure in that form:

- A client's write by an alias that was yet to come [made an index of that name](../bugs/t-a-write-by-an-alias-failed-a-restore.md).
- A killed restore left its alias for ever, so its index kept every deletion for a week.
- A backup took a half-restored index with `"dynamic": false` for whole, since only suspended rules marked it. We found this by reading.

**The design.** An index's entry in the catalog lists its `Fill`s, each with a token, a phase and the aliases that it reserves. The command gives the token in place of a name, so the coordinator's check of a batch's targets fences it as before.
One proposal ends all of a restore's fills and gives all its aliases, where version 7 took an epoch for each thousand.

We chose by argument and measured no speed, since the documents take the same path as before.

| Question | Options | Choice |
| --- | --- | --- |
| What happens to a write by a reserved name? | Send it to the unfinished index, or refuse it. | It is refused, with a 429 in a bulk. If it were taken, a search by the same name would have to miss it or show part of an index. |
| What renews a lease? | The fill's own writes, or the command. | The command, once a minute for all its fills. A restore makes all indexes first, and the last may see no write for hours. |
| Does an abandoned fill keep its names? | Free them, or keep them. | It keeps them until its index is deleted. Otherwise the first bug returns half an hour after a crash. |
| What does the new command do at version 7? | Speak both protocols, or refuse. | It refuses. The released command still works there, and the catalog reads its aliases as phases. |
| What becomes of those aliases in version 8? | Honour them for ever, or convert them. | The first epoch turns them into abandoned fills. A restore that is running then fails, and its indexes stay unfinished. |

**The cost.** A command that is suspended for over half an hour now fails, where it could go on for a week.

**Removed aliases** used to count towards the limit of 10,000 while an older epoch had them, so a second attempt at a restore could fail at its very end. They now count only towards a bound of 30,000, which protects memory.

**Not done.** `--documents-only` still reads a deletion's epoch from the words of a conflict. The simulator runs fills only in scripted tests, since the command still drives the steps.

# An item passed an earlier one that was sent to a reserved alias

The contract gives a 429 to every later item of an id that got one, so that sending those again keeps their order.

## The problem

A restore reserves its index's aliases, and an item that is sent to one gets a 429. The index already takes writes by its own name.
`keep_order` held documents back by their index, and a reserved alias led to none. This was found by reading the two changes together, and then tried on three nodes.
A bulk wrote the prices 1 and then 2 to one id, and its 429s were sent again after the fill had ended:

| The two items go to | Statuses | The price in the end |
| --- | --- | --- |
| The index, twice | 201, 200 | 2 |
| The alias, twice | 429, 429 | 2 |
| The alias, and then the index | 429, 201 | **1** |

## The options

- Hold the id back in every index, as is done for a name beyond a request's 256. That is one condition less. But a restore may take hours, and ids such as `1` are in many indexes, so
  writes to other indexes would be refused meanwhile.
- Hold it back in the indexes that have reserved the name. The gateway has those in its catalog, and looks them up only for a name that was refused. This was chosen.

The test is `no_item_passes_one_of_its_document_that_was_sent_to_a_reserved_alias`, and the check of promises plays the story under faults, as `fill-reserves-aliases`.

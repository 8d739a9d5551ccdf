# T: A switch lost the settings that were put through its alias

An independent check of a record of clients' requests found write blocks that were acknowledged at a switch, and never held.

## The cause

The gateway resolved the name before the switch, and the change then reached only the retired source.

## The fix

From cluster version 9, the catalog remembers the last switches, and a change carries the epoch at which its names were resolved. It goes to the copy that has taken the place since.
To turn the change away would have needed the same memory, and a further round.

The test is `a_setting_that_is_put_through_an_alias_at_its_switch_holds`. The catalog grows by up to 256 small entries.

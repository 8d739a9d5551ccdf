# A scroll whose first page was refused stayed open

An independent test of the limit on unread answers found this. While one client left large answers unread, another's scrolls got a 429, and each kept its point in time. Retries used up all 300.

## The cause

The server replaced a finished answer by the refusal. By then the scroll had passed the place where a failed opening closes its pin.

## The fix

The opening of a scroll makes that check itself, before that place. An answer that has passed it once is not refused later, and `?pretty` indents it only if that would pass too.

The tests are `refused_first_page_keeps_its_scroll.py` and `unread_answers_hold_their_memory_but_leave_most_of_it_to_bulks`. The fix costs a flag in each reply.

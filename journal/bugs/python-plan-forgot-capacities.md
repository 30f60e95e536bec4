# In Python a depot's capacity was lost on its way through a plan

> WL8

**Found by.** An independent tester of the clients.

**How it showed.** A frame with a column `capacity` gave the fixed depots of one plan, and that plan gave those of a second, under a capacity of 400. The depot that holds 50 got 118 drops.

**Cause.** The client sent the column only as a question's limits, and not among the columns that a plan keeps.

**Fix.** It is sent among those too, as the command sends it. Ids, names and codes come first, so no table that fitted before loses them.

**Cost.** One more value for each site. Beyond 300,000 values in all the capacities are not kept, and a warning says so.

**Tests.** `test_a_plan_without_a_capacity_keeps_those_of_its_sites` and `test_capacities_leave_room_for_ids_and_names`, in `python/tests/test_replies.py`.

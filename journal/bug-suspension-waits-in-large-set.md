# A suspension in a large set waited for a pending change

**Found by** an independent tester (a model) of [large rule sets](large-rule-sets.md). With 80,000 rules and two pending changes, `rules suspend` took effect 30 minutes later, with the first of them.

**Cause.** One apply creates sets with at most 200,000 rules in total, so that an attempt fits between two ticks. That is four sets of 50,000 rules, and it also bound suspensions.

**Fix.** The first 12 attempts of a suspension ignore that bound (`TestSuspensionInLargeSetPrecedesPendingChanges`). If all of them conflict, it waits as before, and the command prints the time. The bound of 16 sets remains. The same suspension then took effect with the next window; its command ran for 20 s instead of 8, on a busy machine.

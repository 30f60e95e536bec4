# `verify --url` rejected an earlier client's true plan (TL6)

> TL6

Seen by a tester of the clients, and shown again on three processes.

**How it showed.** The client of 5ba89f93 wrote the plans of a curve, and `depot verify --url` said of each that it "differs in: steps" from the archive's.

**Cause.** That client knows no `slowestNode` in a step, and leaves it out when it writes a plan anew.

**Fix.** If no step of the plan has that field, it is not compared. The rest of each step still is.

**Cost.** A plan from which someone has taken every `slowestNode` passes.

**Test.** `VerifyOnClusterIT.aPlanFromAClientThatKnewNoSlowestNodesIsAccepted`.

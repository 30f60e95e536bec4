/// What the two searches are given and what they share: a problem, nets, audits and a deadline.
package depot.search;

/// What the two searches are given and what they share: a problem, samples, audits, time, threads.
package depot.search;

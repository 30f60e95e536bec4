/// The machine proof of the covering lemma behind solid discs; start at [CoveringLemma].
package depot.verify.lemma;

/// The drops at pinned versions, and the merged nets that stand in for them during a search.
package depot.cut;

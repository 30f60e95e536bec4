/// The formats that users see: drops ([DropFiles], [DropBlock], [DropJson]), questions
/// ([QuestionJson]) and plans ([PlanFiles]).
package depot.client.format;

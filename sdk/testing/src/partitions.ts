/** Returns how many partitions of a subscription each connected instance holds, ascending and separated by commas. */
export function countPartitionsByInstance(subscription: { partition_states?: { instance_id?: string }[] }): string {
  const instanceIds = (subscription.partition_states ?? []).flatMap(({ instance_id }) => instance_id ?? []);
  const counts = [...new Set(instanceIds)].map((id) => instanceIds.filter((other) => other === id).length);
  return counts.sort((first, second) => first - second).join();
}

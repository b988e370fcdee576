package io.callswitch.shard.routing;

/** An attempt from the {@link RequestRouter} of any node. */
final class RoutedAttempt implements Attempt {
    private final RequestChannel channel;
    private final String originId;
    private final long number;
    private final ShardRequest request;
    private boolean answered;

    RoutedAttempt(RequestChannel channel, String originId, long number, ShardRequest request) {
        this.channel = channel;
        this.originId = originId;
        this.number = number;
        this.request = request;
    }

    @Override
    public ShardRequest getRequest() {
        return request;
    }

    @Override
    public void sendReply(Reply reply) {
        if (answered) {
            throw new IllegalStateException("Request " + number + " of " + originId + " got a second reply, " + reply);
        }
        answered = true;
        channel.sendReply(originId, number, request.getShard(), reply);
    }

    @Override
    public void sendBackpressure() {
        channel.sendBackpressure(originId, number, request.getShard());
    }

    @Override
    public void sendRedirect() {
        sendReply(new Reply.Redirect(channel.getLeaderHint(request.getShard())));
    }
}

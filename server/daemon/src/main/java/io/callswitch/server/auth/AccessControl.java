package io.callswitch.server.auth;

/** What the HTTP server consults before it admits a request. */
public record AccessControl(
        TokenAuthenticator tokens, Tickets tickets, ApplicationQuotas quotas, TenantSelector tenants) {}
